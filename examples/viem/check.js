// Checks a transaction's first log with viem, and checks it again after each notice.
//
//   node check.js ws://VALIDATOR:9650 http://CHAIN:8545 TRANSACTION_HASH
import { concat, createClient, createPublicClient, http, keccak256, toHex, webSocket } from 'viem'

const [belayURL, chainURL, hash] = process.argv.slice(2)
const belay = createClient({ transport: webSocket(belayURL) })
const chain = createPublicClient({ transport: http(chainURL) })

const [log] = (await chain.getTransactionReceipt({ hash })).logs
const { timestamp } = await chain.getBlock({ blockHash: log.blockHash })
const message = {
  identifier: {
    origin: log.address,
    blockNumber: toHex(log.blockNumber),
    logIndex: toHex(log.logIndex),
    timestamp: toHex(timestamp),
    chainID: toHex(await chain.getChainId()),
  },
  payloadHash: keccak256(concat([...log.topics, log.data])),
}

// Retry claims nothing, so ask again.
async function check() {
  const executing = { timestamp: toHex(timestamp + 1n) }
  for (let attempt = 1; ; attempt++) {
    const answer = await belay.request({ method: 'belay_check', params: [{ messages: [message], minLevel: 'cross-unsafe', executing }] })
    if (answer.verdict !== 'retry' || attempt === 100) {
      console.log(answer.verdict, answer.level ?? answer.reason)
      return answer
    }
    await new Promise((resolve) => setTimeout(resolve, 100))
  }
}

const answer = await check()
if (answer.verdict !== 'valid') process.exit(1)

// After a reconnection viem subscribes again from the first cursor, so notices may repeat.
let latest = BigInt(answer.notice)
await belay.transport.subscribe({
  params: ['notices', answer.notice],
  async onData({ result: notice }) {
    if (BigInt(notice.number) <= latest) return
    latest = BigInt(notice.number)
    console.log(`notice ${latest}: ${notice.cause} touches chains`, notice.chains.map((fall) => BigInt(fall.chainID)).join(' '))
    await check()
  },
  onError: (error) => console.error(error.message),
})
