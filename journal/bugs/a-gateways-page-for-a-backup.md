# `belay backup` replaced the only backup with a gateway's page

**Who found it.** A model that was testing the operator's tools, at 12f1ce31.

**How it showed.** A gateway before the admin port redirected to its sign-in page. The command wrote those 28 bytes over the good file, and exited 0. A reply that was cut short behind an HTTP/1.0 proxy passed too.

**The cause.** `Admin.Backup` followed redirects, and took status 200 for proof.

**The cure.** `Admin.Backup` unzips what it copies, so the library's users get an error too. The command then reads its draft with a restore's own readers, before the rename. [No client follows a redirect](proxies-and-redirects.md). On real processes, the page and the cut both left the old file, which restored.

**Tests.** `TestOnlyAWholeBackupReplacesTheLastOne`.

**Cost.** The command unzips a backup twice, and holds the agreed log in memory once. It refuses a backup in a later format than its own.

**What is left.** A backup has no mark at its end. If a proxy hides a cut that falls exactly between two saved blocks, the file passes. Its log is whole, and the later blocks' transactions are missing, which answers then call incomplete. A mark would change the format, and could not be demanded of 12f1ce31's validators.
