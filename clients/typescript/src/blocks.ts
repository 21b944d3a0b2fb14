// The stream of one chain's blocks at one level.
import type { Hash } from 'viem'
import type { Cluster } from './cluster.js'
import { readBlock } from './crowd.js'
import { pause, reconnectMs, subscribe } from './notices.js'
import { type Block, type Chain, decode, definite, encodeRequest, fromValidator, lacksMethod, type Level } from './wire.js'

/** A subscription that is quiet for this long is compared with a page. */
const quietMs = 3000
/** The pause after a validator that has given nothing. */
export const idleMs = 500
/** A subscription is left, to be resumed later, once this many events wait for the handler. */
const maxWaiting = 1024

/**
 * `apply` adds a block, whose parent is the cursor. `undo` drops every block above `to`, which the notice replaced or lowered.
 * Save `cursor` together with the event's effect, and give it back to resume.
 */
export type BlockEvent = ({ type: 'apply'; block: Block; parentHash: Hash } | { type: 'undo'; to: Block; notice: bigint }) & { cursor: Block }

/** `cursor` is the last block that has been applied. */
export type BlocksQuery = { chainID: Chain; minLevel: Level; cursor: Block }

export type FollowBlocks = BlocksQuery & { onEvent: (event: BlockEvent) => unknown; signal?: AbortSignal }

const withCursor = (event: BlockEvent): BlockEvent => ({ ...event, cursor: event.type === 'undo' ? event.to : event.block })
const requestOf = ({ chainID, minLevel, cursor }: BlocksQuery) => ({ chainID, minLevel, after: { number: cursor.number, hash: cursor.hash } })

const cursorAdvice = 'give a cursor, as {number, hash}; to start from now, take the block of getBlockReport({chainID, block: minLevel})'

/**
 * Asks one validator after another. A page may wait for the nodes' next poll. In a race that would count as slow, and turn
 * checks away from a sound validator.
 */
export async function getBlockEvents(cluster: Cluster, query: BlocksQuery, signal?: AbortSignal, first = 0): Promise<BlockEvent[]> {
  const body = encodeRequest('belay_blocks', [requestOf({ ...query, cursor: readBlock(query.cursor, cursorAdvice) })])
  let failure: Error | undefined
  let tooOld: Error | undefined
  for (const k of cluster.validators.keys()) {
    const { result, error } = await cluster.ask(cluster.validators[(first + k) % cluster.validators.length], body, cluster.timeoutMs, signal)
    if (!error) return decode<BlockEvent[]>(result).map(withCursor)
    if (lacksMethod(error)) tooOld = error
    else if (definite(error)) throw error
    else if (!fromValidator(failure)) failure = error // A validator's reason says more than a broken connection.
  }
  throw failure ?? tooOld
}

function follows(event: BlockEvent, { minLevel, cursor }: BlocksQuery): boolean {
  if (event.type === 'undo') return event.to.number < cursor.number && event.notice > 0n && minLevel !== 'finalized'
  return event.type === 'apply' && event.block.number === cursor.number + 1n && event.parentHash === cursor.hash
}

export async function followBlocks(cluster: Cluster, { chainID, minLevel, cursor, onEvent, signal }: FollowBlocks): Promise<void> {
  const failure = new AbortController()
  const over = signal ? AbortSignal.any([signal, failure.signal]) : failure.signal
  /** Each event that arrives replaces it. */
  let query: BlocksQuery = { chainID, minLevel, cursor: readBlock(cursor, cursorAdvice) }
  let handling = Promise.resolve()
  let waiting = 0
  function arrive(event: BlockEvent) {
    if (!follows(event, query)) throw new Error('belay: an event does not follow the cursor')
    if (waiting === maxWaiting) throw new Error('belay: the handler is behind')
    query = { ...query, cursor: { ...event.cursor } }
    waiting++
    const handle = async () => void (waiting--, !over.aborted && (await onEvent(event)))
    handling = handling.then(handle).catch((error) => failure.abort(error))
  }

  /** Returns once some validator has events that the subscription does not bring. One that cannot hear the chain sends nothing. */
  async function awaitMissed(left: AbortSignal) {
    while (!left.aborted) {
      const before = query
      await pause(quietMs, left)
      if (left.aborted || query !== before || (await getBlockEvents(cluster, query, left).catch(() => [])).length === 0) continue
      await pause(reconnectMs, left)
      if (query === before) return
    }
  }

  // One validator is read at a time, as each event depends on the cursor before it.
  for (let turn = 0; !over.aborted; turn++) {
    const [before, left] = [query, new AbortController()]
    const leave = () => left.abort()
    over.addEventListener('abort', leave, { signal: left.signal })
    const searching = awaitMissed(left.signal).finally(leave)
    const { url } = cluster.validators[turn % cluster.validators.length]
    await subscribe<BlockEvent>(url, cluster.headers, ['blocks', requestOf(query)], (event) => arrive(withCursor(event)), left.signal).finally(leave)
    await Promise.all([searching, handling])
    // A page tells why, fails over at once, and works through a proxy that passes no WebSockets.
    const error = await getBlockEvents(cluster, query, over, turn + 1).then((events) => events.forEach(arrive)).catch((error) => error)
    if (definite(error)) failure.abort(error)
    await pause(query === before ? idleMs : reconnectMs, over)
  }
  await handling
  failure.signal.throwIfAborted()
}
