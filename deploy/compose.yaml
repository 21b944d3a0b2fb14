# Three validators on one machine, which is for trying Belay: it survives no failure of that machine.
#
#   make build image && docker load -i dist/belay-image.tar
#   bin/belay init cluster --voter validator-0,validator-1,validator-2 --no-archive --settlement URL --inbox ADDRESS --chain URL...
#   sudo chown -R 65532:65532 cluster/validator-*
#   docker compose --project-directory . -f deploy/compose.yaml up -d
#   docker compose --project-directory . -f deploy/compose.yaml exec validator-0 belay status
#
# The nodes' URLs must work both here and inside the containers, so localhost will not do.
# The first validator's console is then at http://localhost:9650.
# A client with a key must be a container on this network, and call https://validator-N:9653.
name: belay

x-validator: &validator
  image: belay:latest
  restart: unless-stopped
  stop_grace_period: 30s
  read_only: true
  cap_drop: [ALL]
  security_opt: ["no-new-privileges:true"]
  ulimits: { nofile: 1048576 }

services:
  validator-0:
    <<: *validator
    volumes: ["./cluster/validator-0:/var/lib/belay"]
    ports: ["127.0.0.1:9650:9650"]
  validator-1:
    <<: *validator
    volumes: ["./cluster/validator-1:/var/lib/belay"]
    ports: ["127.0.0.1:9660:9650"]
  validator-2:
    <<: *validator
    volumes: ["./cluster/validator-2:/var/lib/belay"]
    ports: ["127.0.0.1:9670:9650"]
