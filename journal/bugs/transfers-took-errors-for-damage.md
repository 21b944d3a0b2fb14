# The record of transfers took a disk's error for damage, or for no files

**Found by** a model that was [going through each path that deletes](../who-may-delete.md). It was not shown on real processes.

| How it shows | Cause | Cure | Test |
|---|---|---|---|
| A file that the disk fails to read is deleted. | bbolt calls that an invalid file, or meets it as a fault, just like [damage](damaged-record-of-transfers.md). | A file is deleted only if it can then be read through. Otherwise it is closed, and tried at the next start. | `TestAFileIsDeletedAsDamagedOnlyIfItCanBeRead` |
| If the folder cannot be listed at a start, the record is empty until the next. A new file may take an old one's name, and is deleted if it fails to open. | The error was ignored. | Each flush lists it again, and writes nothing until it can. | `TestARecordWhoseFolderCouldNotBeListedIsOpenedLater` |

**Cost.** A damaged file is read once more. One that is kept does not count towards the budget.

**Left.** An error that has passed by that second reading still passes for damage. A file that fails to open waits for a restart. A backup leaves out what only such files have, and does not say so.
