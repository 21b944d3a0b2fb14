// Makes an operator's change through several validators, and says truly whether it was made.
import { setTimeout as sleep } from 'node:timers/promises'
import type { Cluster, Reply } from './cluster.js'
import { definite, encodeRequest, fromValidator, UnauthorizedError } from './wire.js'

/** How long one validator has a change before the next is sent it too. */
const hedgeMs = 20
const pauseMs = 50
const tryForMs = 30_000

/** Reports whether an admin's error shows that the call has changed nothing, and never will. After any other, it may have, or may yet. */
export function isRefusal(error: unknown): boolean {
  return definite(error) || error instanceof UnauthorizedError
}

/** Reports whether fetch has failed before it had a connection. A name with several addresses has an error for each. */
function unsent(error: Error): boolean {
  const causes: (NodeJS.ErrnoException | undefined)[] = error.cause instanceof AggregateError ? error.cause.errors : [error.cause]
  return causes.every((cause) => cause?.syscall === 'connect' || cause?.syscall === 'getaddrinfo')
}

const refused = ({ error }: Reply) => isRefusal(error)
const unknown = ({ error }: Reply) => error !== undefined && !isRefusal(error) && !unsent(error)

/**
 * Makes a change that is safe to repeat. One validator's success is the cluster's, but its refusal is not: it may be a
 * reader, or have other credentials. So the error is a refusal only if every copy that was sent was refused.
 */
export async function change(cluster: Cluster, method: string, request: object): Promise<unknown> {
  const fates = await sendCopies(cluster, encodeRequest(method, [request]))
  const made = fates.find(({ error }) => !error)
  if (made) return made.result
  const refusal = fates.filter(refused).at(-1)?.error
  const doubts = fates.filter(unknown).map(({ error }) => error!)
  const doubt = doubts.filter(fromValidator).at(-1) ?? doubts.at(0) // A reason says more than a broken connection.
  if (!refusal || !doubt) throw refusal ?? doubt ?? fates[0].error
  throw new Error(`belay: one copy of the call was refused (${refusal.message}), but another may take effect`, { cause: doubt })
}

/** Brings in one validator after another, and asks each until it takes or refuses the call. It returns once no copy is under way. */
async function sendCopies(cluster: Cluster, body: string): Promise<Reply[]> {
  const fates: Reply[] = []
  const latest = new Map<Reply['from'], Reply>()
  const ended = new AbortController()
  // A copy that is cut short has an unknown fate. So after a refusal those under way are left to end.
  const decided = new AbortController()
  const timer = setTimeout(() => ended.abort(new Error('belay: no answer came in time')), tryForMs)
  // Each wait has a signal of its own, as Node warns of many listeners on one.
  const lasts = (ms: number) => sleep(ms, true, { signal: AbortSignal.any([ended.signal, decided.signal]) }).catch(() => false)
  const asking = cluster.validators.map(async (validator, k) => {
    for (let again = k === 0 || (await lasts(k * hedgeMs)); again; ) {
      const fate = await cluster.ask(validator, body, cluster.timeoutMs, ended.signal)
      fates.push(fate)
      const all = [...latest.set(validator, fate).values()]
      const mostRefuse = all.length === cluster.validators.length && all.filter(refused).length > all.filter(unknown).length
      if (mostRefuse) decided.abort()
      if (!fate.error || (mostRefuse && fates.some(unknown))) ended.abort()
      again = !refused(fate) && (await lasts(pauseMs))
    }
  })
  await Promise.all(asking)
  clearTimeout(timer)
  return fates
}
