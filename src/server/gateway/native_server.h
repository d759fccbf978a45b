#pragma once

#include <map>
#include <memory>

#include "control/client/tenant_client.h"
#include "net/rpc/server.h"
#include "server/gateway/native_session.h"

namespace tierq {

// Serves the native object protocol. The key "k" of a client is the key "nk" of `objects`.
class NativeServer {
 public:
  // Registers its handlers and the close handler with `server`. All arguments outlive this object, and `server` must
  // not dispatch after it is destroyed. Scaled layouts and preloading are refused unless `test_mode` is set.
  NativeServer(rpc::Server& server, ObjectService& objects, const TenantClient& tenants, Runtime& runtime,
               bool test_mode);
  NativeServer(const NativeServer&) = delete;
  NativeServer& operator=(const NativeServer&) = delete;

 private:
  Task<> cancel_requests(std::shared_ptr<NativeSession> session);
  template <typename Request>
  void register_request(rpc::Server& server);

  template <typename Request>
  Task<> serve_request(Request request, rpc::Responder<Request> responder);

  std::shared_ptr<NativeSession> get_session(rpc::SessionId id);

  // Authenticates and validates `header`, and prefixes its key.
  Result<RequestContext> accept_header(NativeSession& session, native::RequestHeader& header) const;

  Task<Result<native::GetReply>> execute_request(NativeSession& session, native::Get& request);
  Task<Result<native::PutReply>> execute_request(NativeSession& session, native::Put& request);
  Task<Result<EmptyReply>> execute_request(NativeSession& session, native::Delete& request);
  Task<Result<native::KeyPage>> execute_request(NativeSession& session, native::List& request);
  static Task<Result<native::StripeData>> execute_request(NativeSession& session, native::ReadStripe& request);
  static Task<Result<EmptyReply>> execute_request(NativeSession& session, native::WriteStripe& request);
  static Task<Result<EmptyReply>> execute_request(NativeSession& session, native::Commit& request);

  rpc::Server& server_;
  ObjectService& objects_;
  const TenantClient& tenants_;
  Runtime& runtime_;
  bool test_mode_;
  std::map<rpc::SessionId, std::shared_ptr<NativeSession>> sessions_;
  std::map<rpc::SessionId, TaskScope> requests_;
  TaskScope tasks_;
};

}  // namespace tierq
