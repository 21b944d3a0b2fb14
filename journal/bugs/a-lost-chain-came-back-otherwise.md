# A lost chain came back on other terms

**Who found it.** A model that was testing the operator's tools.

**How it showed.** A chain that was added again after a restore was no longer derived, or had no activation. Finalized heads went back, and a log from before the activation was valid.

**Cause.** The note beside the configuration kept only the anchor.

**Cure.** It keeps both settings too. An addition or a confirmation that differs from them is refused.

**Tests.** `TestRestore_ALostChainComesBackOnlyAsItWas`.

**Cost.** None.

**Left open.** A note from 659892ff has neither setting until this release has run beside it.
