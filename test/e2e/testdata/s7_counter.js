// Increments a word of an S7 controller and prints it, for each line of stdin.
// The line "escalate" writes the trigger instead. Usage: node s7_counter.js HOST PORT
const { createInterface } = require("node:readline");
const { promisify } = require("node:util");
const NodeS7 = require("nodes7");

async function main() {
  const client = new NodeS7({ silent: true });
  const call = (method, ...values) => promisify(client[method]).call(client, ...values);
  await call("initiateConnection", { host: process.argv[2], port: Number(process.argv[3]), rack: 0, slot: 2, timeout: 60000 });
  client.addItems(["DB1,INT0"]);
  for await (const line of createInterface({ input: process.stdin })) {
    if (line === "escalate") {
      await call("writeItems", "DB1,INT2", 0x7e57);
    } else if (line) {
      const count = (await call("readAllItems"))["DB1,INT0"] + 1;
      await call("writeItems", "DB1,INT0", count);
      console.log(`${count} s7comm`);
    }
  }
}

main();
