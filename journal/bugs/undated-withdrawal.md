# A withdrawal of 12f1ce31 that is posted again (partly open)

**Who found it.** The model that [gave withdrawals a date](replaced-secret.md#a-withdrawal-that-was-posted-again), by reading.

**How it showed.** In stories. When 12f1ce31 restored a log with no key and `--forget-old-secrets`, its operator posted a withdrawal of every other secret. A stranger posted those bytes again, after the cluster had gone on to another secret.
A restore then refused its backup's secret as withdrawn. It refused each new secret too, if the stranger posted again after each of the operator's withdrawals. So the cluster could be kept from ever being restored. No answer was wrong.

**Cause.** Such a withdrawal has no date, and counts as of the block that holds it.

**Cure.** It no longer ends a secret that a dated withdrawal spares. No restore by 12f1ce31 may follow a dated one, so the undated one is the older.

**Cost.** A secret that only an undated withdrawal had ended can be taken again sooner, if the operator gives it and posts the new withdrawal. That was so after 256 blocks already.

**What is left.** It still ends a saved log's own secret, as that log does not say how its secret was taken. A backup of this release can be older than a real undated withdrawal, if its cluster was later restored by 12f1ce31.
A cure needs a new field in the agreed state. The restore meanwhile costs a new secret, which whoever has a backup can already bring about.

**Tests.** `TestTakeover_AnUndatedWithdrawalThatIsPostedAgainKeepsNoNewSecretOut`, which failed before. `TestTakeover_AnUndatedWithdrawalThatIsPostedAgainWithdrawsNoLaterSecret` is marked.
