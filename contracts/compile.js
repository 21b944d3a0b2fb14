// Prints the batch inbox's ABI and creation code as JSON: npm ci && node compile.js
import { readFileSync } from "node:fs";
import solc from "solc";

const file = "BatchInbox.sol";
const output = JSON.parse(solc.compile(JSON.stringify({
  language: "Solidity",
  sources: { [file]: { content: readFileSync(new URL(file, import.meta.url), "utf8") } },
  settings: { evmVersion: "cancun", optimizer: { enabled: true }, outputSelection: { [file]: { BatchInbox: ["abi", "evm.bytecode.object"] } } },
})));
if (output.errors?.length) { // A warning counts too.
  console.error(output.errors.map((error) => error.formattedMessage).join(""));
  process.exit(1);
}
const { abi, evm } = output.contracts[file].BatchInbox;
console.log(JSON.stringify({ abi, bytecode: "0x" + evm.bytecode.object }));
