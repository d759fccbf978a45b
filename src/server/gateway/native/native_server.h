#pragma once

#include <map>
#include <memory>

#include "control/client/tenant_client.h"
#include "net/rpc/server.h"
#include "server/gateway/native/native_session.h"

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

  void start_drain();
  [[nodiscard]] bool has_requests() const;

 private:
  template <typename Request>
  void register_request(rpc::Server& server);

  template <typename Request>
  void accept_request(Request&& request, const rpc::Responder<Request>& responder);

  // `context` is that of the request's header, if it has one.
  template <typename Request>
  Task<> serve_request(NativeSession& session, Request request, RequestContext context,
                       rpc::Responder<Request> responder);

  NativeSession& get_session(rpc::SessionId id);

  // For `data_size` bytes of an object. Fails as busy.
  Result<TenantBudget::Grant> acquire_buffer(BudgetAccount account, std::uint64_t data_size);

  // Authenticates and validates `header`, and prefixes its key. Fails as busy if the tenant's queue is full.
  Result<RequestContext> accept_header(NativeSession& session, native::RequestHeader& header, bool is_read) const;

  Task<Result<native::GetReply>> execute_request(NativeSession& session, native::Get& request, RequestContext& context);
  Task<Result<native::PutReply>> execute_request(NativeSession& session, native::Put& request, RequestContext& context);
  Task<Result<EmptyReply>> execute_request(NativeSession& session, native::Delete& request, RequestContext& context);
  Task<Result<native::KeyPage>> execute_request(NativeSession& session, native::List& request, RequestContext& context);
  Task<Result<native::StripeData>> execute_request(NativeSession& session, native::ReadStripe& request,
                                                   RequestContext& context);
  Task<Result<EmptyReply>> execute_request(NativeSession& session, native::WriteStripe& request,
                                           RequestContext& context);
  static Task<Result<EmptyReply>> execute_request(NativeSession& session, native::Commit& request,
                                                  RequestContext& context);

  rpc::Server& server_;
  ObjectService& objects_;
  const TenantClient& tenants_;
  Runtime& runtime_;
  bool test_mode_;
  NativeBudgets budgets_;
  bool is_draining_ = false;
  std::map<rpc::SessionId, NativeSession> sessions_;
};

}  // namespace tierq
