# IPv6, translated addresses, and a client with one port

**Problem.** Three ordinary networks failed. With only IPv6, no keeper started. Behind a translated address, the catalog tried to listen on an address that no interface had.
A client that reached one keeper's port timed out, since it is sent on to the coordinator and then to the machines that hold a result.

**A name with both kinds of address stands for its IPv4 one.** The resolver's own order was the alternative. It would have changed the address of every such member at an upgrade, and members are compared by their addresses' text.

**Translated addresses.** The catalog listens where `--listen` says only if the advertised address is on no interface. Always doing so was simpler, but would have opened etcd on every interface of today's clusters.
etcd also checks that a peer calls from an address in its certificate, which a router can make untrue. Adding the inner address to the certificate covers only some routers, so such a keeper turns that one check off. The certificate must still be the cluster's.

**One port.**

| Option | |
|---|---|
| The keeper repeats each kind of request | Uploads, results, logs and traces each need their own code. Reasoned. |
| The keeper joins two TLS sessions | One piece of code, but each session is then read and written by two threads. Reasoned. |
| After one request both sides leave their TLS, and the keeper copies bytes | Chosen. The client's session is with the far keeper, and no command knows of it. |

A keeper passes a client only to a member's address. The client dials first, and keeps to the door once that has led where dialling did not. So where packets are dropped, a command loses one timeout.
`down`, `retire` and `rekey` take a closed connection for a keeper that has stopped, which a door's own stop would fake. They do not use one.
