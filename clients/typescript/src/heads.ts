import { unlessAborted } from './announce.js'
import type { Cluster } from './cluster.js'
import { pause, pollMs, reconnectMs, subscribe } from './notices.js'
import { type Block, decode, definite, encodeRequest, type Halt, type Level } from './wire.js'

/** Each chain's heads, and the halts. A head is null if the validator cannot vouch for it. */
export type HeadsUpdate = {
  chains: { chainID: bigint; heads: Record<Level, Block | null> }[]
  halts: Halt[]
  /** The latest notice. If a head has fallen, that notice or an earlier one says why. */
  notice: bigint
  /** The validator has no quorum. Every head is then null, and the client tries the next validator. */
  stale?: boolean
}

export type FollowHeads = {
  /** Leaves every other chain out. */
  chainID?: bigint
  onHeads: (update: HeadsUpdate) => unknown
  signal?: AbortSignal
}

const noHeads = { 'local-unsafe': null, 'cross-unsafe': null, 'cross-safe': null, finalized: null }
const countUnvouched = ({ chains }: HeadsUpdate) => chains.flatMap(({ heads }) => Object.values(heads)).filter((head) => !head).length

export async function followHeads(cluster: Cluster, { chainID, onHeads, signal }: FollowHeads): Promise<void> {
  const failure = new AbortController()
  const over = signal ? AbortSignal.any([signal, failure.signal]) : failure.signal
  let newest: HeadsUpdate | undefined
  let handling = Promise.resolve()
  function arrive(update: HeadsUpdate) {
    // A validator that has no quorum may know less than the last one did.
    if (update.stale && newest) update = { ...newest, chains: newest.chains.map((c) => ({ ...c, heads: { ...noHeads } })), stale: true }
    if (!update.stale || !newest?.stale) {
      newest = update
      const handle = async () => void (update === newest && !over.aborted && (await onHeads(update)))
      handling = handling.then(handle).catch((error) => failure.abort(error))
    }
    if (update.stale) throw new Error('belay: the validator has no quorum')
  }

  function updateOf(status: unknown): HeadsUpdate {
    const { chains, halts, notice } = decode<HeadsUpdate>(status)
    const wanted = (chains ?? []).filter((c) => chainID === undefined || c.chainID === BigInt(chainID))
    return { chains: wanted.map(({ chainID, heads }) => ({ chainID, heads })), halts, notice }
  }

  async function poll() {
    const update = updateOf(await unlessAborted(cluster.call('belay_status'), over))
    if (update.chains.length === 0 && chainID !== undefined) await cluster.call('belay_gate', [chainID]) // It throws for an unknown chain.
    arrive(update)
  }

  const { validators } = cluster
  /** Asks the other validators in turn, while any head is null, and returns the index of one that vouches for more. */
  async function awaitBetter(than: number, signal: AbortSignal): Promise<number | undefined> {
    for (let turn = 0; !signal.aborted; turn++) {
      await pause(pollMs, signal)
      if (signal.aborted || validators.length === 1 || !newest || countUnvouched(newest) === 0) continue
      const other = (than + 1 + (turn % (validators.length - 1))) % validators.length
      const { result } = await cluster.ask(validators[other], encodeRequest('belay_status', []), cluster.timeoutMs, signal)
      const update = result && updateOf(result)
      if (update?.chains.length && countUnvouched(update) < countUnvouched(newest)) return other
    }
  }

  // One validator is read at a time, so that no update is older than the one before.
  const params = chainID === undefined ? ['heads'] : ['heads', chainID]
  for (let k = 0, polledMs = performance.now(); !over.aborted; await pause(reconnectMs, over)) {
    const left = new AbortController()
    const leave = () => left.abort()
    over.addEventListener('abort', leave, { signal: left.signal })
    const searching = awaitBetter(k, left.signal).catch(() => undefined).finally(leave)
    const error = await subscribe(validators[k].url, cluster.headers, params, arrive, left.signal).finally(leave)
    if (definite(error)) failure.abort(error)
    const better = await searching
    k = better ?? (k + 1) % validators.length
    if (better === undefined && !over.aborted && performance.now() - polledMs >= pollMs) {
      await poll().catch((error) => definite(error) && failure.abort(error))
      polledMs = performance.now()
    }
  }
  await handling
  failure.signal.throwIfAborted()
}
