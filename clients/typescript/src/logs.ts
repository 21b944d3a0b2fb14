// A contract's logs at a level: Belay names the blocks, and the caller's node gives their logs.
import { type Address, formatLog, type Hash, type Log, type PublicClient } from 'viem'
import { unlessAborted } from './announce.js'
import { type BlockEvent, type BlocksQuery, followBlocks, idleMs } from './blocks.js'
import type { Cluster } from './cluster.js'
import { pause } from './notices.js'

/** A node that has given nothing for this long is given up. */
const maxNodeOutageMs = 60_000

type Apply = Extract<BlockEvent, { type: 'apply' }>

/** A block to apply may have no logs. An `undo` takes back the logs of every block above `to`. */
export type LogsEvent = (Apply & { timestamp: bigint; logs: Log<bigint, number, false>[] }) | Exclude<BlockEvent, Apply>

export type FollowLogs = BlocksQuery & {
  /** A viem client of the chain's node. It is trusted to give all of a block's logs, and no others. */
  node: Pick<PublicClient, 'request'>
  /** These select logs as in eth_getLogs. viem's `encodeEventTopics` makes the topics. */
  address?: Address | Address[]
  topics?: (Hash | Hash[] | null)[]
  onEvent: (event: LogsEvent) => unknown
  signal?: AbortSignal
}

async function withLogs(event: Apply, { node, address, topics }: FollowLogs): Promise<LogsEvent> {
  const blockHash = event.block.hash
  // The header comes first, as some nodes give no logs, and no error, for a block that they lack.
  const header = await node.request({ method: 'eth_getBlockByHash', params: [blockHash, false] })
  if (!header) throw new Error(`belay: the node lacks block ${event.block.number}, ${blockHash}`)
  const logs = await node.request({ method: 'eth_getLogs', params: [{ blockHash, address, topics }] })
  if (logs.some((log) => log.blockHash !== blockHash)) throw new Error(`belay: asked for the logs of ${blockHash}, the node gave another block's`)
  return { ...event, timestamp: BigInt(header.timestamp), logs: logs.map((log) => formatLog(log) as Log<bigint, number, false>) }
}

export async function followLogs(cluster: Cluster, following: FollowLogs): Promise<void> {
  if (typeof following.node?.request !== 'function') throw new Error("belay: give as `node` a viem client of the chain's node")
  const signal = following.signal ?? new AbortController().signal
  let { cursor } = following
  // This leaves out the time in which Belay names no block, as the node is not asked then.
  let failingForMs = 0
  for (; !signal.aborted; await pause(idleMs, signal)) {
    let readingSinceMs: number | undefined
    async function onEvent(step: BlockEvent) {
      readingSinceMs = performance.now()
      const event = step.type === 'undo' ? step : await unlessAborted(withLogs(step, following), signal)
      readingSinceMs = undefined
      cursor = { ...step.cursor }
      failingForMs = 0
      await following.onEvent(event)
    }
    // The node may have dropped a block for good, so after its failure Belay is asked again which comes next.
    await followBlocks(cluster, { ...following, cursor, onEvent }).catch((error) => {
      if (readingSinceMs === undefined) throw error
      failingForMs += performance.now() - readingSinceMs + idleMs
      if (failingForMs > maxNodeOutageMs) throw error
    })
  }
}
