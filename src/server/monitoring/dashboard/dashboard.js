// Polls /api/overview and renders it.
import {drawChart, makeLatencyAxis, makeLinearAxis} from './chart.js';
import {createElement, formatBytes, formatNumber, formatPercentage, formatSeconds, updateChildren} from './format.js';

const POLL_INTERVAL_MS = 1000;
const HIDDEN_POLL_INTERVAL_MS = 5000;
const REQUEST_TIMEOUT_MS = 5000;
const TOKEN_KEY = 'tierq-token';
const MIN_NODE_CELL_PX = 26;  // Fits three digits.

// The heat map's scale ends at the highest value, or at `minScale` if that is higher.
const NODE_METRICS = {
  tenants: {
    getValue: ({disk_time: time}) => time.gold + time.silver + time.bronze, formatValue: formatPercentage, minScale: 1,
  },
  busy: {getValue: (node) => sumValues(node.disk_time), formatValue: formatPercentage, minScale: 1},
  repair: {getValue: (node) => node.disk_time.repair, formatValue: formatPercentage, minScale: 0.15},
  queued: {getValue: (node) => node.queued, formatValue: formatNumber, minScale: 10},
  backlog: {getValue: (node) => node.repair_backlog_bytes, formatValue: formatBytes, minScale: 1e6},
  used: {getValue: (node) => node.used_bytes ?? 0, formatValue: formatBytes, minScale: 1e6},
  free: {getValue: (node) => node.free_bytes ?? 0, formatValue: formatBytes, minScale: 1e6},
};

const DISK_COLORS = {
  ok: 'var(--healthy)', slow: 'var(--gold)', full: 'var(--scrub)', failed: 'var(--critical)', down: 'var(--silver)',
};
const MAX_LISTED_DISK_COUNT = 12;
const ROLLOUT_STYLES = {running: 'neutral', stopped: 'critical', finished: 'healthy'};

// The label and the style of each cause.
const THROTTLE_BADGES = {
  none: ['', ''],
  spare_capacity: ['spare capacity', 'neutral'],
  cpu: ['CPU time', 'warning'],
  memory: ['memory', 'warning'],
  connections: ['connections', 'warning'],
  limit: ['limit', 'warning'],
  shed: ['shed', 'critical'],
  below_reservation: ['below reservation', 'critical'],
};

const getElement = (id) => document.getElementById(id);
const sumValues = (object) => Object.values(object).reduce((sum, value) => sum + value, 0);
const createSwatch = (background) => createElement('span', {className: 'swatch', style: {background}});

function renderLegend(id, entries) {
  updateChildren(getElement(id), entries.map(([color, text]) => createElement('li', {}, createSwatch(color), text)));
}

function renderSummary({status, tiers, requests_per_second: requests, disk_time: diskTime, gateways}) {
  const {nodes, groups, capacity, reservations, headroom, storage} = status;
  getElement('health').className = `badge ${status.health}`;
  getElement('health').textContent = status.health;
  getElement('problems').textContent = status.problems.join(' \u00b7 ');
  getElement('leader').textContent = `leader ${status.leader}, epoch ${status.epoch}`;
  document.title = `tierq: ${status.health}`;
  const completeCount = groups.by_missing_shards[0];
  // The highest tier with reads, because a quantile of all tiers mostly shows the waits of throttled tenants.
  const tier = Object.keys(tiers).find((name) => tiers[name].read_seconds.p99 !== null) ?? 'gold';
  const latency = tiers[tier].read_seconds;
  const cards = [
    ['Requests', `${formatNumber(requests.ok)}/s`,
     `${formatNumber(requests.busy)}/s busy, ${formatNumber(requests.server_error)}/s failed`,
     requests.server_error > 0 ? 'warning' : ''],
    [`Read p99, ${tier}`, formatSeconds(latency.p99), `median ${formatSeconds(latency.p50)}`],
    ['Disks busy', formatPercentage(sumValues(diskTime)),
     `${capacity.measured === null ? 'assumed ' : ''}capacity ${formatNumber(capacity.effective)} units/s`],
    ['Reserved', formatPercentage(reservations.total / Math.max(capacity.effective, 1)),
     `headroom ${formatNumber(headroom.now)} units/s, ${formatNumber(headroom.without_two_nodes)} without two nodes`,
     status.state === 'degraded' ? 'critical' : ''],
    ['Stored', formatBytes(storage?.bytes ?? null), storage === null ? 'not known yet' :
     `${formatNumber(storage.objects)} objects; ${formatBytes(storage.used_bytes)} used, ` +
         `${formatBytes(storage.free_bytes)} free` +
         (storage.days_until_full === null ? '' : `, full in ${formatNumber(storage.days_until_full)} days`)],
    ['Nodes up', `${nodes.up} / ${nodes.up + nodes.down + nodes.out}`,
     `${nodes.down} down, ${nodes.out} out; ${gateways} gateway${gateways === 1 ? '' : 's'}`,
     nodes.down + nodes.out > 0 ? 'warning' : ''],
    // Rounded down, so that 100% means every group.
    ['Full redundancy', `${Math.floor(100 * completeCount / Math.max(groups.total, 1))}%`,
     `${formatNumber(completeCount)} of ${formatNumber(groups.total)} groups`,
     completeCount < groups.total ? 'warning' : ''],
  ];
  updateChildren(getElement('summary'), cards.map(([label, value, detail, className = '']) => createElement(
      'div', {className: 'card'}, label, createElement('strong', {className}, value),
      createElement('span', {className: 'muted'}, detail))));
}

// `columns` maps class names to their histories. The legend has the latest values.
function renderClassChart(id, columns, options) {
  const series = Object.entries(columns).map(([name, values]) => ({name, color: `var(--${name})`, values}));
  drawChart(getElement(`${id}-chart`), {series, ...options});
  renderLegend(`${id}-legend`,
               series.map(({name, color, values}) => [color, `${name} ${options.formatValue(values.at(-1))}`]));
}

function renderDiskTime({history: {age_seconds: ages, disk_time: columns}}) {
  const totals = ages.map((_, index) => sumValues(Object.values(columns).map((values) => values[index])));
  const axis = makeLinearAxis(Math.min(1, Math.max(0.04, ...totals)));
  renderClassChart('disk', columns, {ages, axis, formatValue: formatPercentage, isStacked: true});
}

function renderLatency({history}) {
  const columns = history[getElement('quantile').value];
  const axis = makeLatencyAxis(Object.values(columns).flat());
  renderClassChart('latency', columns, {ages: history.age_seconds, axis, formatValue: formatSeconds});
}

function formatProgress({backlog_bytes: backlog, bytes_per_second: rate, eta_seconds: eta}) {
  const etaText = eta === null ? '' : `, done in ${formatSeconds(Math.ceil(eta))}`;
  return `${formatBytes(backlog)} left at ${formatBytes(rate)}/s${etaText}`;
}

function renderRepair({status: {repair, rebalance, groups}, repaired_bytes: repairedBytes, history}) {
  const text = repair.idle_reason ?? formatProgress(repair);
  const moves = rebalance.backlog_bytes > 0 ? `; rebalancing: ${formatProgress(rebalance)}` : '';
  getElement('repair-text').textContent = text[0].toUpperCase() + text.slice(1) + moves;
  getElement('repair-progress').value = repair.backlog_bytes > 0 ?
      repairedBytes / (repairedBytes + repair.backlog_bytes) : Number(groups.by_missing_shards[0] === groups.total);
  const values = history.repair_backlog_bytes;
  drawChart(getElement('repair-chart'), {
    ages: history.age_seconds, series: [{color: 'var(--repair)', values}],
    axis: makeLinearAxis(Math.max(1e6, ...values)), formatValue: formatBytes, isStacked: true,
  });
}

function renderNodes({nodes}) {
  const {getValue, formatValue, minScale} = NODE_METRICS[getElement('node-metric').value];
  const scale = Math.max(minScale, ...nodes.map(getValue));
  const getColor = (fraction) => `color-mix(in oklab, var(--accent) ${Math.round(100 * fraction)}%, var(--track))`;
  const lostColors = {down: 'var(--warning)', out: 'var(--critical)'};
  const grid = getElement('nodes');
  const columnCount = Math.max(1, Math.min(Math.max(10, Math.ceil(Math.sqrt(3.6 * nodes.length))),
                                           Math.floor(grid.clientWidth / (MIN_NODE_CELL_PX + 2))));
  grid.style.gridTemplateColumns = `repeat(${columnCount}, minmax(0, 1fr))`;
  updateChildren(grid, nodes.map((node) => {
    const fraction = getValue(node) / scale;
    return createElement('div', {
      className: `${node.state}${node.impaired_disks > 0 ? ' impaired' : ''}`,
      title: `node ${node.id}, ${node.state}: ${formatPercentage(sumValues(node.disk_time))} busy, ` +
          `${formatPercentage(node.disk_time.repair)} repair, ${node.queued} queued, ` +
          `${formatBytes(node.repair_backlog_bytes)} to repair, ${node.impaired_disks} impaired disks`,
      style: {background: lostColors[node.state] ?? getColor(fraction), color: fraction > 0.65 ? 'var(--card)' : ''},
    }, String(node.id));
  }));
  const listNodes = (label, isMatch) => {
    const ids = nodes.filter(isMatch).map((node) => node.id);
    return ids.length === 0 ? [] : [`${label}: node ${ids.join(', ')}.`];
  };
  getElement('node-text').textContent = [
    ...listNodes('Down', (node) => node.state === 'down'), ...listNodes('Out', (node) => node.state === 'out'),
    ...listNodes('Draining', (node) => node.state === 'draining'),
    ...listNodes('Impaired disks', (node) => node.impaired_disks > 0),
  ].join(' ');
  renderLegend('node-legend', [
    ...[0, 0.5, 1].map((fraction) => [getColor(fraction), formatValue(fraction * scale)]), [lostColors.down, 'down'],
    [lostColors.out, 'out'], ['var(--scrub)', 'draining'], ['var(--text)', 'slow, full or failed disk'],
  ]);
}

function renderRollout({status: {rollout}}) {
  getElement('rollout').hidden = rollout === null;
  if (rollout === null) return;
  const {phase, finished_nodes: finishedCount, nodes: nodeCount, domain, activity} = rollout;
  Object.assign(getElement('rollout-phase'), {className: `badge ${ROLLOUT_STYLES[phase]}`, textContent: phase});
  getElement('rollout-text').textContent =
      `${finishedCount} of ${nodeCount} nodes done; ${domain === '' ? '' : `${domain}: `}${activity}`;
  getElement('rollout-progress').value = finishedCount / Math.max(nodeCount, 1);
}

const isRunning = (node) => node.state !== 'down' && node.state !== 'out';
const describeDisk = ({state, speed}, index) =>
  `disk ${index} ${state === 'slow' ? `at ${formatPercentage(speed)} speed` : state}`;
const listImpairedDisks = (node) => node.disks.map(describeDisk).filter((_, index) => node.disks[index].state !== 'ok');

// The disks are the stripes of one gradient, because a fleet has thousands of them.
function createNodeBlock(node) {
  const stripes = node.disks.map(({state}, index) => {
    const color = DISK_COLORS[isRunning(node) || state === 'failed' ? state : 'down'];
    return `${color} ${100 * index / node.disks.length}% ${100 * (index + 1) / node.disks.length}%`;
  });
  return createElement('div', {
    className: node.maintenance ? 'maintenance' : '',
    title: [`node ${node.id}, ${node.state}${node.maintenance ? ', in maintenance' : ''}: ${node.disks.length} disks`,
            ...listImpairedDisks(node)].join(', '),
    style: {background: `linear-gradient(90deg, ${stripes.join(', ')}) bottom / 100% 7px no-repeat, var(--track)`},
  }, String(node.id));
}

function renderRacks({nodes, status: {headroom}}) {
  const racks = new Map();
  for (const node of nodes) {
    const name = [node.zone, node.rack].filter((label) => label !== '').join(' / ');
    racks.set(name, [...racks.get(name) ?? [], node]);
  }
  const unprotectedRacks = new Set(headroom.without_largest_rack?.unprotected_racks);
  const names = [...racks.keys()].sort(new Intl.Collator('en', {numeric: true}).compare);
  updateChildren(getElement('racks'), names.map((name) => {
    const members = racks.get(name);
    const upCount = members.filter(isRunning).length;
    const freeBytes = members.reduce((sum, node) => sum + (node.free_bytes ?? 0), 0);
    return createElement(
        'div', {className: 'rack'},
        createElement(
            'h3', {}, name === '' ? 'No rack' : name, ' ',
            createElement('span', {className: upCount < members.length ? 'warning' : 'muted'},
                          `${upCount} of ${members.length} up`),
            createElement('span', {className: 'muted'}, `, ${formatBytes(freeBytes)} free `),
            createElement('span', {className: 'badge warning'},
                          unprotectedRacks.has(members[0].rack) ? 'unprotected' : '')),
        createElement('div', {className: 'blocks'}, ...members.map(createNodeBlock)));
  }));
  const disks = nodes.flatMap((node) => listImpairedDisks(node).map((text) => `node ${node.id} ${text}`));
  const otherCount = disks.length - MAX_LISTED_DISK_COUNT;
  getElement('disk-text').textContent =
      [...disks.slice(0, MAX_LISTED_DISK_COUNT), ...otherCount > 0 ? [`and ${otherCount} more`] : []].join(', ');
  renderLegend('rack-legend', [
    ...Object.entries(DISK_COLORS).map(([state, color]) => [color, state]), ['var(--accent)', 'in maintenance'],
  ]);
}

// Each bar has its own scale, because tenants differ by orders of magnitude. A distant limit is left out.
function createRateBar({tier, reservation, limit, activity: {units_per_second: rate}}) {
  const hasLimit = limit !== null && (limit <= 4 * Math.max(rate, reservation) || rate + reservation === 0);
  const scale = 1.05 * Math.max(rate, reservation, hasLimit ? limit : 0, 1e-6);
  const getOffset = (value) => `${(100 * value / scale).toFixed(1)}%`;
  const background = `var(--${tier})`;
  const parts = [
    createElement('div', {className: 'spare', style: {background, width: getOffset(rate)}}),
    createElement('div', {style: {background, width: getOffset(Math.min(rate, reservation))}}),
  ];
  if (reservation > 0) parts.push(createElement('div', {className: 'reservation', style: {left: getOffset(reservation)}}));
  if (hasLimit) parts.push(createElement('div', {className: 'limit', style: {left: getOffset(limit)}}));
  return createElement('div', {className: 'bar'}, ...parts);
}

function renderTenants({tenants, matching_tenants: matchingCount, throttled_tenants: throttledCount}) {
  getElement('tenant-count').textContent =
      `${tenants.length} of ${formatNumber(matchingCount)} shown, ${formatNumber(throttledCount)} throttled`;
  updateChildren(getElement('tenants'), tenants.map((tenant) => {
    const {activity, throttle, storage} = tenant;
    const [label, style] = THROTTLE_BADGES[throttle.cause] ?? [throttle.cause.replaceAll('_', ' '), 'warning'];
    const numbers = [
      activity.units_per_second, tenant.reservation, tenant.limit, tenant.weight, activity.busy_replies_per_second,
      activity.queued,
    ];
    return createElement(
        'tr', {}, createElement('td', {title: tenant.name}, tenant.name),
        createElement('td', {className: 'cause'}, createElement('span', {className: `badge ${style}`}, label),
                      createElement('span', {className: 'muted'}, label === '' ? '' : ` ${throttle.explanation}`)),
        createElement('td', {}, createSwatch(`var(--${tenant.tier})`), tenant.tier),
        createElement('td', {}, createRateBar(tenant)),
        ...[...numbers.map(formatNumber), formatSeconds(activity.mean_seconds),
            formatBytes(storage?.bytes ?? null), formatNumber(storage?.objects ?? null)].map(
            (text) => createElement('td', {className: 'number'}, text)));
  }));
}

// `view` is 'dashboard' or 'sign-in'. With an `error`, the dashboard's figures are shown as stale.
function showView(view, error = '') {
  getElement('sign-in').hidden = view !== 'sign-in';
  getElement('dashboard').hidden = getElement('sign-out').hidden = view !== 'dashboard';
  getElement('dashboard').classList.toggle('stale', error !== '');
  Object.assign(getElement('error'), {hidden: error === '', textContent: error});
  if (view === 'dashboard' && error === '') return;
  for (const id of ['health', 'problems', 'leader']) getElement(id).textContent = '';
  document.title = view === 'dashboard' ? 'tierq: no data' : 'tierq';
}

// Returns false if nobody is signed in.
async function updatePage(signal) {
  const token = sessionStorage.getItem(TOKEN_KEY);
  if (token === null) return false;
  const query = new URLSearchParams({sort: getElement('sort').value, filter: getElement('filter').value.trim()});
  // A header holds bytes, and the controller compares them with the token's UTF-8.
  const tokenBytes = String.fromCharCode(...new TextEncoder().encode(token.slice(0, 4096)));
  const response = await fetch(`api/overview?${query}`, {headers: {Authorization: `Bearer ${tokenBytes}`}, signal});
  if (response.status === 401) {
    sessionStorage.removeItem(TOKEN_KEY);
    showView('sign-in', 'The controller refused this token.');
    return false;
  }
  if (!response.ok) throw new Error(await response.text());
  const overview = await response.json();
  showView('dashboard');
  const renderers = [
    renderSummary, renderRollout, renderDiskTime, renderLatency, renderRepair, renderNodes, renderRacks, renderTenants,
  ];
  for (const render of renderers) render(overview);
  return true;
}

function startPolling() {
  let current = new AbortController();
  let updateTime = null;

  // Ends the running loop, so that a late reply cannot replace a newer one.
  async function restartLoop() {
    current.abort();
    const {signal} = current = new AbortController();
    while (!signal.aborted) {
      try {
        if (await updatePage(AbortSignal.any([signal, AbortSignal.timeout(REQUEST_TIMEOUT_MS)]))) updateTime = Date.now();
      } catch (error) {
        const age = updateTime === null ? '' :
            ` The figures are ${formatSeconds(Math.ceil((Date.now() - updateTime) / 1000))} old.`;
        if (!signal.aborted) showView('dashboard', `No current data.${age} Retrying: ${error.message}`);
      }
      await new Promise((resolve) => setTimeout(resolve, document.hidden ? HIDDEN_POLL_INTERVAL_MS : POLL_INTERVAL_MS));
    }
  }

  getElement('dashboard').addEventListener('input', restartLoop);
  document.addEventListener('visibilitychange', restartLoop);
  getElement('sign-in').addEventListener('submit', (event) => {
    event.preventDefault();
    sessionStorage.setItem(TOKEN_KEY, getElement('token').value.trim());
    event.target.reset();
    restartLoop();
  });
  getElement('sign-out').addEventListener('click', () => {
    sessionStorage.removeItem(TOKEN_KEY);
    location.reload();
  });
  if (sessionStorage.getItem(TOKEN_KEY) === null) showView('sign-in');
  restartLoop();
}

startPolling();
