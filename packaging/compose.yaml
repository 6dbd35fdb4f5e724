# A storage node, and optionally a gateway. docs/packaging.md describes the image.
#
#   docker load --input lumen-VERSION-linux-amd64.oci.tar
#   LUMEN_NETWORK=https://archive.example/network.toml docker compose up --detach
name: lumen

x-lumen: &lumen
  image: localhost/lumen:latest
  restart: unless-stopped
  read_only: true
  cap_drop: [ALL]
  security_opt: ["no-new-privileges:true"]
  stop_grace_period: 30s
  environment:
    LUMEN_NETWORK: ${LUMEN_NETWORK:?set it to the URL of the network file}

services:
  node:
    <<: *lumen
    command: [node, --quota, 64GiB]
    # At home, replace ports with "network_mode: host", so that the node can ask the router for a mapping.
    ports: ["4747:4747/udp", "4747:4747/tcp"]
    volumes: ["node:/var/lib/lumen"]

  # Started by "docker compose --profile gateway up".
  gateway:
    <<: *lumen
    profiles: [gateway]
    command: [gateway, --listen, ":8080"]
    ports: ["127.0.0.1:8080:8080"]
    volumes: ["gateway:/var/lib/lumen"]

volumes:
  node:
  gateway:
