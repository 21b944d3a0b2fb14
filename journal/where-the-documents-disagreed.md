# Where the documents disagreed

A model that wrote none of the code listed the places where the manual of 12f1ce31 contradicted itself. This page has what became of each. It was checked by reading the manual at 87178bba, and not by runs.

| No. | The two statements | Now |
|---|---|---|
| X1 | Only an oversize block may miss a cascade; so do unreadable and very many blocks. | The promise stands. The others are the bugs `C-vast-receipts` and `C16-no-room`. |
| X2 | A forced abandon needs only a quorum; it is refused while settlement is unheard. | The manual says the second everywhere. The waits are the bugs `settlement-overdue` and `C-abandon-after-restart`. |
| X8, X17 | A notice waits for the store 80 ms, 100 ms, or while it answers. | It waits while the store answers. |
| X9 | Cross-safe falls only by a reorganization or a void; also by a rollup's own consensus. | The bridge's page still lacked the third, and now has it. |
| X11 | An executing chain of 0 is unknown; it means none. | Both hold: the stream has no other way to leave it out. Its page now says so. |
| X13 | What an agent infers is held to the promises; nothing stops its false `unsent`. | An agent no longer infers that. A sentence about `unsent` stood under the agent's rule in the promises, where it said the opposite of what was meant, and has been moved. |
| X14 | A route's halt gives -321401; it gives -320602. | The second only if every message to the chain is halted. |
| X15 | A minority of nodes causes no retry; it can. | The promise stands. `C14` and `E5` are bugs. |
| X16 | The frozen list of promises differs from the manual. | It still does. It is the strict judge's list, and no page for users. |
| X18 | A wrong clock adds no wrong answer; a slow one does. | Alone it adds none. Beside trailing nodes it is the bug `slow-clocks`, and a premise. |
| X19, X20 | Wrong answers were spread over six pages, and some were on none. | One page has them, first. |
| X21 | Any silent chain can be abandoned; never a derived one. | The promise and the API's page now name the exception, as the bug `dead-derived-chain`. |
| X22 | A node that reports less shows nothing; it causes retry. | The promise now says both: it un-posts nothing, and may cause retry. |
| X23, X24, X25, X27 | The changelog or the README called cured what the known issues kept. | Those bugs are cured, but for `cloned-machines` and `round-the-agent`, which are listed. |
| X26 | A void needs only a quorum; after a restore it can wait. | The promise now names that case. A void must not undo what a lost log had finalized, so the words could not be kept. |

X21, X22 and X26 make the promises' words narrower, to match what their page or another already said. None changes what Belay does. No promise that had been narrowed before 12f1ce31 was restored here.
