# A certificate that peers would refuse was taken silently, and an intermediate one ended with no warning

**Who found it.** A model that tested 12f1ce31 against its libraries and its machine.

**How it showed.** An operator's own authority renewed the certificates for servers only. The open connections hid that, and all was well. After two pauses of 2 s there was no quorum, and a halt failed.
With a day left of an intermediate, the metric gave a year, and `doctor` said ok.

**Cause.** A validator checked only that the key fits. It verified with no intermediates, and took that failure for "nothing ends sooner". `doctor` had its own check, which read only the leaf's date.

**Cure.** One function judges a certificate as a peer would, for both uses, with its name and host, and gives the first end in its chain. The validator and `doctor` share it.
A running validator keeps its old certificate while that is good and the new one is not, and lists the trouble `config-ignored`. It looks again each second, since a certificate may begin a moment after it is issued.
`listen.tls` now has a warning too, in the last sixth of its life and at most 30 days. Public authorities renew theirs with a third left.

**A start still takes a bad certificate,** and says so. A lone validator needs none, and one that refused to start could not even show its last known state.

**A renewal after a reissue failed too.** A model that followed the manual at 62735a4c found that. The folder of `init` still had the old authority's certificates, which are rightly not renewed.
`belay certs renew` now takes the folder that the reissue made, and its refusal says so. `TestTheFolderOfAReissueIsRenewed` shows it.

**Cost.** Two verifications at each change of the files, and each second while they are faulty.

**Tests.** `internal/peer/certificate_test.go`, and `TestAPublicCertificateIsATroubleInTheLastSixthOfItsLife`.
