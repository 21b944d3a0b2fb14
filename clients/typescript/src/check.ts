import { setTimeout as sleep } from 'node:timers/promises'
import { type Cluster, type Reply, unsure } from './cluster.js'
import { hold } from './hold.js'
import { type Answer, type Check, decode, definite } from './wire.js'

/** A validator that is unsure holds a check only briefly, since another may soon be sure. */
const unsureHoldMs = 100
/** Two passes of one check are this far apart, even if nobody will hold it. */
const passIntervalMs = 100
/** A check that the retry budget cannot pay for tries again within this time. */
const maxUnpaidMs = 500

/**
 * A check first makes a pass over the validators without its wait, so that a slow reply still means a slow validator.
 * Only if that ends in retry is a validator asked to hold it. Passes and holds then alternate until the time is up.
 */
export async function check(cluster: Cluster, { waitMs = 0, ...question }: Check): Promise<Answer> {
  const deadline = performance.now() + waitMs
  const leftMs = () => Math.ceil(deadline - performance.now())
  cluster.retries.earn()
  for (let first = true; ; first = false) {
    const nextPass = performance.now() + passIntervalMs
    const passed = await cluster.race('belay_check', [question], undefined, waitMs === 0)
    if (!first && !unsure(passed)) cluster.retries.reward()
    let answer = answerOf(passed)
    if (answer.verdict !== 'retry' || leftMs() <= 0) return answer
    const mayBeHeld = answer.reason && answer.reason !== 'overloaded'
    if (mayBeHeld && (!unsure(passed) || cluster.retries.payForLater())) {
      const held = await hold(cluster, passed.from, question, Math.min(Math.max(leftMs(), 1), unsure(passed) ? unsureHoldMs : Infinity))
      if (held) answer = answerOf(held)
      if (answer.verdict !== 'retry') return answer
    }
    await sleep(Math.max(0, Math.min(nextPass - performance.now(), leftMs())))
    while (leftMs() > 0 && !cluster.retries.payForLater()) await sleep(Math.min(Math.random() * maxUnpaidMs, leftMs()))
    if (leftMs() <= 0) return answer
  }
}

function answerOf({ result, error }: Reply): Answer {
  if (definite(error)) throw error
  if (['valid', 'invalid', 'retry'].includes(result?.verdict)) return decode(result)
  return { verdict: 'retry', error: error ?? new Error('belay: the reply has no verdict') }
}
