import { setTimeout as sleep } from 'node:timers/promises'
import { RpcRequestError } from 'viem'
import WebSocket from 'ws'
import type { Cluster } from './cluster.js'
import { gate } from './seal.js'
import { codeOf, codes, decode, definite, encodeRequest, type Notice, type Rebuild } from './wire.js'

/** With three validators followed at once, two can be lost before a notice waits for a reconnection. */
const subscriptions = 3
const reconnectMs = 100
const heartbeatMs = 500
/** A validator is left once it has been silent, or without a quorum, for this long. */
const maxSilenceMs = 3000
/** With this many notices waiting for the handler, the client hangs up, and asks for the rest later. */
const maxWaiting = 256

export type FollowNotices = {
  after: bigint
  /** Leaves every other chain out of each notice. */
  chainID?: bigint
  onNotice: (notice: Notice) => unknown
  signal?: AbortSignal
}

export async function followNotices(cluster: Cluster, { after, chainID, onNotice, signal }: FollowNotices): Promise<void> {
  const stop = new AbortController()
  const failures: unknown[] = []
  const end = () => stop.abort()
  const fail = (error: unknown) => (failures.push(error), end())
  if (signal?.aborted) return
  signal?.addEventListener('abort', end)

  // Each subscription starts at or before the cursor and has no gaps, so every arrival is the next notice or a repeat.
  let [cursor, handled, handling] = [after, after, Promise.resolve()]
  function arrive(notice: Notice) {
    if (notice.number <= cursor) return
    if (notice.number !== cursor + 1n || cursor - handled >= maxWaiting) throw new Error('belay: this notice cannot be taken yet')
    cursor = notice.number
    const handle = async () => {
      if (!stop.signal.aborted) await onNotice(notice)
      handled = notice.number
    }
    handling = handling.then(handle).catch(fail)
  }

  const unused = cluster.validators.map((v) => v.url)
  async function keepSubscribing() {
    while (!stop.signal.aborted) {
      const url = unused.shift()!
      const params = chainID === undefined ? ['notices', cursor] : ['notices', cursor, chainID]
      const error = await subscribe(url, cluster.headers, params, arrive, stop.signal)
      if (definite(error)) fail(error)
      unused.push(url)
      await sleep(reconnectMs)
    }
  }
  await Promise.all(Array.from({ length: Math.min(subscriptions, unused.length) }, keepSubscribing))
  await handling
  signal?.removeEventListener('abort', end)
  if (failures.length > 0) throw failures[0]
}

/** Passes on one validator's notices until that fails, and returns the reason, if it knows one. */
function subscribe(url: string, headers: Record<string, string>, params: unknown[], arrive: (notice: Notice) => void, signal: AbortSignal) {
  const socket = new WebSocket(url.replace(/^http/, 'ws'), { headers })
  let failure: unknown
  const leave = (error?: unknown) => ((failure ??= error), socket.terminate())
  const watchdog = setTimeout(leave, maxSilenceMs)
  // A ping would show only that the process lives, not that it follows the agreed log.
  const heartbeat = setInterval(() => socket.readyState === WebSocket.OPEN && socket.send(encodeRequest('belay_node', [])), heartbeatMs)
  signal.addEventListener('abort', leave)
  socket.on('error', leave)
  socket.on('open', () => socket.send(encodeRequest('belay_subscribe', params)))
  socket.on('message', (text) => {
    try {
      const { method, params, result, error } = JSON.parse(text.toString())
      if (error) throw new RpcRequestError({ body: { method: 'belay_subscribe' }, error, url })
      if (method === 'belay_subscription') arrive(decode(params.result))
      if (method || result?.ready) watchdog.refresh()
    } catch (error) {
      leave(error)
    }
  })
  return new Promise<unknown>((resolve) =>
    socket.on('close', () => {
      clearTimeout(watchdog)
      clearInterval(heartbeat)
      signal.removeEventListener('abort', leave)
      resolve(failure)
    }),
  )
}

export type FollowRebuilds = { chainID: bigint; onRebuild: (rebuild: Rebuild) => unknown; signal?: AbortSignal }

export async function followRebuilds(cluster: Cluster, { chainID, onRebuild, signal }: FollowRebuilds): Promise<void> {
  async function onNotice({ number, chains }: Notice) {
    for (const { chainID: fallen, firstReplaced, rebuildOn } of chains ?? []) {
      if (fallen === chainID && firstReplaced && rebuildOn) await onRebuild({ firstReplaced, rebuildOn, notice: number })
    }
  }
  for (; !signal?.aborted; await sleep(reconnectMs)) {
    // The gate stands in for all the notices so far.
    const owed = await gate(cluster, chainID).catch((error) => (definite(error) ? Promise.reject(error) : undefined))
    if (!owed || signal?.aborted) continue
    if (owed.rebuild) await onRebuild(owed.rebuild)
    await followNotices(cluster, { after: owed.notice, chainID, onNotice, signal }).catch((error) => {
      if (codeOf(error) !== codes.cursorTooOld) throw error
    })
  }
}
