#include "cli/commands/tenant_key_command.h"

#include <absl/time/clock.h>
#include <absl/time/time.h>

#include <random>

#include "base/config/units.h"
#include "cli/commands/admin_command.h"
#include "cli/commands/output.h"
#include "server/monitoring/service_view.h"

namespace tierq::cli {
namespace {

// Keeps the nanoseconds since the Unix epoch within 63 bits.
constexpr Duration kMaxLifetime = 24h * 365 * 100;

struct KeyOptions {
  std::string tenant;
  std::string access_key;
  KeyScope scope;
  std::optional<std::string> class_name;
  std::optional<std::string> bucket;
  std::optional<std::string> prefix;
  std::optional<std::string> expiry;
  bool show_secret = false;
};

// Yields the time since the Unix epoch.
Result<Duration> parse_expiry(const std::string& text) {
  const absl::Time now = absl::Now();
  absl::Time time;
  if (const Result<Duration> lifetime = config::parse_duration(text); lifetime.ok()) {
    time = now + absl::FromChrono(*lifetime);
  } else if (!absl::ParseTime(absl::RFC3339_full, text, &time, nullptr)) {
    return absl::InvalidArgumentError("expected a duration (12h) or a time (2030-01-31T00:00:00Z)");
  }
  if (time > now + absl::FromChrono(kMaxLifetime)) return absl::InvalidArgumentError("expected at most 100 years");
  return absl::ToChronoNanoseconds(time - absl::UnixEpoch());
}

Json describe_key(const AddedKey& key, bool with_secret) {
  const KeyScope& scope = key.scope;
  const auto describe_text = [](const std::string& text) { return text.empty() ? Json() : Json(text); };
  Json result = {{"access_key", key.access_key}};
  if (with_secret) result["secret_key"] = key.secret_key;
  result["class"] = scope.class_name.empty() ? kDefaultClassName : scope.class_name;
  result["read_only"] = scope.is_read_only;
  result["bucket"] = describe_text(scope.bucket);
  result["prefix"] = describe_text(scope.prefix);
  result["expires"] = scope.expiry_time ? Json(monitoring::format_time(*scope.expiry_time)) : Json();
  return result;
}

std::string format_field(const Json& value) {
  if (value.is_boolean()) return value == true ? "yes" : "no";
  return value.is_null() ? "-" : value.get<std::string>();
}

Task<Status> add_key(AdminClient& admin, bool json, KeyOptions options) {
  std::random_device entropy;
  TenantChange change{.action = TenantAction::kAddKey,
                      .name = options.tenant,
                      .key_scope = options.scope,
                      .key_nonce = (std::uint64_t{entropy()} << 32U) | entropy()};
  change.key_scope.class_name = options.class_name.value_or("");
  change.key_scope.bucket = options.bucket.value_or("");
  change.key_scope.prefix = options.prefix.value_or("");
  const Status status = parse_flag("--expires", options.expiry, change.key_scope.expiry_time, parse_expiry);
  if (!status.ok()) co_return status;
  const Result<std::vector<Tenant>> tenants = co_await admin.change_tenants({change});
  if (!tenants.ok()) co_return tenants.status();
  const std::vector<AddedKey>& keys = tenants->front().added_keys;
  const auto key =
      std::ranges::find(keys, make_access_key(tenants->front().id, change.key_nonce), &AddedKey::access_key);
  if (key == keys.end()) co_return absl::AbortedError("another command has removed the new key");
  const Json description = describe_key(*key, /*with_secret=*/true);
  std::vector<Row> rows;
  for (const auto& field : description.items()) rows.push_back({field.key(), format_field(field.value())});
  json ? print_json(description) : print_table(rows);
  co_return absl::OkStatus();
}

Task<Status> list_keys(AdminClient& admin, bool json, KeyOptions options) {
  Result<Tenant> tenant = co_await admin.get_tenant(options.tenant);
  if (!tenant.ok()) co_return tenant.status();
  std::vector<AddedKey>& keys = tenant->added_keys;
  keys.insert(keys.begin(), {tenant->access_key, tenant->secret_key});
  Json list = Json::array();
  std::vector<Row> rows = {{"ACCESS KEY", "CLASS", "READ-ONLY", "BUCKET", "PREFIX", "EXPIRES", "PRIMARY"}};
  if (options.show_secret) rows[0].insert(rows[0].begin() + 1, "SECRET KEY");
  for (const AddedKey& key : keys) {
    Json description = describe_key(key, options.show_secret);
    description["primary"] = list.empty();
    std::ranges::transform(description, std::back_inserter(rows.emplace_back()), format_field);
    list.push_back(std::move(description));
  }
  json ? print_json(list) : print_table(rows);
  co_return absl::OkStatus();
}

Task<Status> remove_key(AdminClient& admin, bool json, KeyOptions options) {
  const TenantChange change{
      .action = TenantAction::kRemoveKey, .name = options.tenant, .access_key = options.access_key};
  const Result<std::vector<Tenant>> tenants = co_await admin.change_tenants({change});
  if (!tenants.ok()) co_return tenants.status();
  json ? print_json({{"access_key", options.access_key}}) : fmt::print("Key {} is revoked.\n", options.access_key);
  co_return absl::OkStatus();
}

}  // namespace

void add_key_commands(CLI::App& tenant_group) {
  CLI::App& group = *tenant_group.add_subcommand("key", "Manage a tenant's additional keys")->require_subcommand(1);
  const auto options = std::make_shared<KeyOptions>();
  CLI::App& add = add_tenant_subcommand(group, "add", "Add a key and print it", options, add_key);
  add.add_option("--class", options->class_name, "The traffic class of its requests")->type_name("CLASS");
  add.add_flag("--read-only", options->scope.is_read_only, "Allow only reads and listings");
  add.add_option("--bucket", options->bucket, "Allow only this bucket")->type_name("BUCKET");
  add.add_option("--prefix", options->prefix, "Allow only the bucket's objects whose keys start with it")
      ->type_name("PREFIX");
  add.add_option("--expires", options->expiry, "When it stops working, such as 12h or 2030-01-31T00:00:00Z")
      ->type_name("DURATION|TIME");
  add_tenant_subcommand(group, "list", "List the keys", options, list_keys)
      .add_flag("--show-secret", options->show_secret, "Include the secret keys");
  add_tenant_subcommand(group, "remove", "Revoke an added key and its presigned URLs", options, remove_key)
      .add_option("ACCESS_KEY", options->access_key, "As `key list` prints it")
      ->required();
}

}  // namespace tierq::cli
