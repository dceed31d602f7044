add_library(troth_rma STATIC
  agent.cpp chain.cpp code.cpp port.cpp
  tcp/hub.cpp tcp/inbox.cpp tcp/lanes.cpp tcp/link.cpp tcp/outbox.cpp tcp/send_log.cpp tcp/socket.cpp
  tcp/detours.cpp tcp/records.cpp tcp/splice.cpp tcp/stall.cpp
  tcp/switchboard.cpp tcp/tcp.cpp tcp/tls.cpp)
target_link_libraries(troth_rma PRIVATE OpenSSL::SSL OpenSSL::Crypto)
