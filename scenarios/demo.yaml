# A small network that maps quickly on a two-core machine.
# No peer is hidden, so it omits the default waits for reused channels.
name: demo
network: {peers: 600, links: 2400}
mapper: {probers: 6, reused_channels: false}
