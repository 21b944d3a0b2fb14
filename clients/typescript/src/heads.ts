import type { Cluster } from './cluster.js'
import { pause, reconnectMs, subscribe } from './notices.js'
import { type Block, definite, type Halt, type Level } from './wire.js'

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

export async function followHeads(cluster: Cluster, { chainID, onHeads, signal }: FollowHeads): Promise<void> {
  const failure = new AbortController()
  const over = signal ? AbortSignal.any([signal, failure.signal]) : failure.signal
  let newest: HeadsUpdate | undefined
  let handling = Promise.resolve()
  function arrive(update: HeadsUpdate) {
    if (!update.stale || !newest?.stale) {
      newest = update
      const handle = async () => void (update === newest && !over.aborted && (await onHeads(update)))
      handling = handling.then(handle).catch((error) => failure.abort(error))
    }
    if (update.stale) throw new Error('belay: the validator has no quorum')
  }

  const params = chainID === undefined ? ['heads'] : ['heads', chainID]
  for (let k = 0; !over.aborted; k = (k + 1) % cluster.validators.length) {
    const error = await subscribe(cluster.validators[k].url, cluster.headers, params, arrive, over)
    if (definite(error)) failure.abort(error)
    await pause(reconnectMs, over)
  }
  await handling
  failure.signal.throwIfAborted()
}
