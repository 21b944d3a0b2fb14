# Quicker tests

At de916af3 `make test` took 30 minutes on 32 cores, with its stages one after another. The aims were 20 minutes, and 5 for a developer's answer, with no test, seed or limit dropped.

## What was kept

- The core and the log's protocol start no goroutine, so they run without the race detector.
- Packages, light stories, lint, the short audit and the models run side by side. They were later [put in stages](steadier-tests.md).
- Each story has a process of its own. In one process the heavy ones ran in a row.
- The heavy stories then have the machine to themselves, six at a time.
- The timed tests still run last, one kind at a time.

## What failed

| Trial | Result |
|---|---|
| All stories alike, 32 at a time, beside the packages | 15 of 588 failed, nearly all by running out of time. A simulation had up to half the machine: it ran at idle priority, but in another autogroup, where that priority does nothing. |
| A lane for the heavy stories, beside the light ones and that simulation | 5 failed. Three of them were then timed beside de916af3's, and took the same time within 7%. |
| That lane at a higher priority than all else, with no simulation | One failed its 15 s. Alone it takes 9.6 s under the race detector. |

To run the heavy stories without the race detector would save three minutes, and lose its look at them. The timed attacks leave most of the machine idle, and could overlap the backlog. That was not tried.

## Times

One run on 32 virtual cores of an AMD EPYC, with Go's build cache warm. A cold cache adds at least a minute.

| Stage | Minutes |
|---|---|
| Side by side | 5.9 |
| Heavy stories | 3.0 |
| Backlog | 1.8 |
| Attacks | 5.0 |
| Scenes | 4.4 |
| `make test` | 20.2 |

`make quick` had not ended after 5.5 minutes with 17 light stories at a time, as they mostly wait. With 48 it passed in 4.7 minutes, with no cached result.
