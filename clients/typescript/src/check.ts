import { setTimeout as sleep } from 'node:timers/promises'
import { type Cluster, type Reply, unsure } from './cluster.js'
import { type Answer, type Check, decode, definite, encodeRequest } from './wire.js'

// A validator holds a check only this long at a time, and is given as long again to reply. So one that stops costs a second.
const holdMs = 500
/** One that is unsure holds it more briefly, since another may soon be sure. */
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
      const wait = Math.min(Math.max(leftMs(), 1), unsure(passed) ? unsureHoldMs : holdMs)
      const held = await cluster.ask(passed.from, encodeRequest('belay_check', [{ ...question, wait }]), wait + holdMs)
      if (!held.error) answer = answerOf(held)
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
