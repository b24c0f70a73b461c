// Writes and reads an S7 controller with nodeS7. Usage: node s7_client.js HOST PORT
const { promisify } = require("node:util");
const NodeS7 = require("nodes7");

async function main() {
  const client = new NodeS7({ silent: true });
  const call = (method, ...values) => promisify(client[method]).call(client, ...values);
  await call("initiateConnection", { host: process.argv[2], port: Number(process.argv[3]), rack: 0, slot: 2, timeout: 60000 });
  await call("writeItems", "DB1,INT0", 1234);
  await call("writeItems", "DB1,INT2", 0x7e57);
  client.addItems(["DB1,INT0", "DB1,INT2"]);
  console.log(JSON.stringify(await call("readAllItems")));
  client.dropConnection();
}

main();
