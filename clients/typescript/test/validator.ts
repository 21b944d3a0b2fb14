import { once } from 'node:events'
import { createServer } from 'node:http'
import type { AddressInfo } from 'node:net'
import { text as readText } from 'node:stream/consumers'
import type { TestContext } from 'node:test'
import { setTimeout as sleep } from 'node:timers/promises'
import { type WebSocket, WebSocketServer } from 'ws'

export type Request = { method: string; params: any[]; authorization?: string; port?: number }
/** A reply's body, with its HTTP status if that is not 200, and any delay over HTTP. Undefined is silence. */
export type Script = (request: Request & { id?: number }, socket?: WebSocket) => { result?: unknown; error?: unknown; status?: number; afterMs?: number } | undefined

export const silent: Script = () => undefined
export const says = (result: unknown): Script => () => ({ result })
export const refuses = (code: number, status?: number): Script => () => ({ error: { code, message: 'no' }, status })

/** Starts a validator that follows a script, over HTTP and WebSocket, and records what it is asked. */
export async function validator(t: TestContext, script: Script) {
  const asked: Request[] = []
  function answer(text: string, authorization?: string, socket?: WebSocket, port?: number) {
    const { id, method, params } = JSON.parse(text)
    if (method !== 'belay_node') asked.push({ method, params, authorization })
    const reply = script({ id, method, params, authorization, port }, socket)
    return reply && { status: reply.status ?? 200, afterMs: reply.afterMs, body: JSON.stringify({ jsonrpc: '2.0', id, result: reply.result, error: reply.error }) }
  }
  const server = createServer(async (request, response) => {
    const text = await readText(request).catch(() => undefined)
    if (text === undefined) return // The client has hung up, or the test has ended, in mid-request.
    const reply = answer(text, request.headers.authorization, undefined, request.socket.remotePort)
    if (reply?.afterMs) await sleep(reply.afterMs)
    if (reply) response.writeHead(reply.status).end(reply.body)
  })
  const sockets = new WebSocketServer({ server }).on('connection', (socket, request) =>
    socket.on('message', (text) => {
      const reply = answer(text.toString(), request.headers.authorization, socket)
      if (reply) socket.send(reply.body)
    }),
  )
  await once(server.listen(0, '127.0.0.1'), 'listening')
  const url = `http://127.0.0.1:${(server.address() as AddressInfo).port}`
  function stop() {
    server.close().closeAllConnections()
    for (const socket of sockets.clients) socket.terminate()
  }
  t.after(stop)
  return { url, asked, stop }
}

/** Starts a validator for each script. */
export async function cluster(t: TestContext, ...scripts: Script[]) {
  const validators = await Promise.all(scripts.map((script) => validator(t, script)))
  return { validators, urls: validators.map((v) => v.url) }
}

export const hash = (n: number) => `0x${n.toString(16).padStart(64, '0')}` as const
export const block = (n: number) => ({ number: BigInt(n), hash: hash(n) })
export const wireBlock = (n: number) => ({ number: `0x${n.toString(16)}`, hash: hash(n) })
