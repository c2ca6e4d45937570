# 100,000 peers at the reference degree. A real run needs several machines.
name: large
network:
  peers: 100000
  links: 866000
