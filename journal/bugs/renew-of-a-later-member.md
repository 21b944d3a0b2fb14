# After a reissue, no folder renewed a member that was added later

**Who found it.** A model that tried to break the cure of `certs renew`, by reading.

**How it showed.** In a test of the folders. The manual has the new authority put in the folder that `init` made, for `belay init member`. The reissue's folder knows nothing of such a member, and passed over it.
The other folder was refused at its first member, whose certificate is the old authority's.

**Cause.** The command stopped at the first failure, and then did not even list what it had renewed.

**Cure.** It renews each member that it can, lists those, and fails with the names of the rest. The manual says to run it on both folders.

**Cost.** Two runs, of which one exits with a failure. The run on the reissue's folder still cannot know of the later member. The alert 30 days before its end does.

**Test.** `TestAMemberThatWasAddedAfterAReissueIsRenewed`, which failed before.
